/** The weight tree. */
package dev.allot.lane;
