/** Pulls and keeps OCI images, and makes one a task's root. See journal/images.md. */
package dev.allot.exec.image;
