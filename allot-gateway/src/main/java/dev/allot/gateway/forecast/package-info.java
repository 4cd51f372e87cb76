/** Says when jobs will finish. See journal/time-left.md. */
package dev.allot.gateway.forecast;
