/** Which files a cell sees, and the mounts that bring that about. */
package dev.allot.exec.mount;
