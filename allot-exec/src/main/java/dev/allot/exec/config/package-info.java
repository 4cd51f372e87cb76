/** What a peer gives its runner: settings, limits and a supply of files. */
package dev.allot.exec.config;
