/**
 * What shards and workers both need to know about tasks and slots, and what they tell each other.
 */
package dev.allot.task;
