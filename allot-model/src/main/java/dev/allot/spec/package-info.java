/** A task as the pool stores it and passes it between peers. */
package dev.allot.spec;
