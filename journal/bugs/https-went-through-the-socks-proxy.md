# The Java client used the JVM's SOCKS proxy (connect-5)

**Found by.** A model tester of the connectors.

**How it showed.** With `socksProxyHost` set, every HTTPS connection went to the proxy.

**Cause.** The JDK takes an unconnected socket from the TLS factory if it offers one, and that socket asks the default `ProxySelector`, whatever the connection was opened with.

**Fix.** `LayeredTls` offers none, so the JDK connects directly and puts TLS on top.

**Test.** `ConnectionFaultsTest.httpsAsksForNoProxy`.
