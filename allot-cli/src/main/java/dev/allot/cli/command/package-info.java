/** What all commands share. The commands are in the packages below, by who uses them. */
package dev.allot.cli.command;
