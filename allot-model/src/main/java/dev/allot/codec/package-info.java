/** Turns records into bytes for the disk and the wire. */
package dev.allot.codec;
