/** The rules that every view keeps, whoever proposes it. */
package dev.allot.membership.rules;
