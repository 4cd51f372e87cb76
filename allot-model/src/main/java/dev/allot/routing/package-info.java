/** Gets a message to any member over a number of links that does not grow with the pool. */
package dev.allot.routing;
