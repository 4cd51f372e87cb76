/** What the pool agrees on. Everything here is an immutable value. */
package dev.allot.view;
