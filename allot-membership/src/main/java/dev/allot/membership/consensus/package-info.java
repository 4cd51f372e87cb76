/**
 * Decides each view by single-decree Paxos among the voters of the one before. Safety lies here.
 */
package dev.allot.membership.consensus;
