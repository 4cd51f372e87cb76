/** Where a worker that joins by token gets its certificate and its files, and its side of that. */
package dev.allot.node.desk;
