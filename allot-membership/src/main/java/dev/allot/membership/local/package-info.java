/** What all parts of one peer share: its view, its timers and its stored vote. */
package dev.allot.membership.local;
