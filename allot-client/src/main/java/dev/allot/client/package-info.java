/** The Java client. Start at {@link dev.allot.client.AllotClient}. */
package dev.allot.client;
