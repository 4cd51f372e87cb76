package dev.allot.exec.account;

/** This peer cannot run tasks as some account just now, though another may, or this one later. */
public final class AccountRefused extends Exception {
  private static final long serialVersionUID = 1;

  AccountRefused(String reason) {
    super(reason, null, false, false);
  }
}
