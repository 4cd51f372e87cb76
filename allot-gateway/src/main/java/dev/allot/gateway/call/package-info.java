/** What every call needs: a view that is new enough, its turn, and the answers of many shards. */
package dev.allot.gateway.call;
