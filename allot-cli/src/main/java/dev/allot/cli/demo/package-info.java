/** The story that {@code allot demo} tells on a real pool. */
package dev.allot.cli.demo;
