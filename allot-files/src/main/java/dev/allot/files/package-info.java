/** Turns folders into sets of files in a {@link dev.allot.files.Depot}, and back. */
package dev.allot.files;
