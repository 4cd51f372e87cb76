/** An operator's commands: keys and tokens, running peers, founding and repairs. */
package dev.allot.cli.command.operate;
