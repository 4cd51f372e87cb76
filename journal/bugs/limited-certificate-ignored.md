# The Java client ignored a certificate's domains (tools-8)

**Found by.** A model tester of the manual's recipes.

**How it showed.** With a certificate from `allot cert --domain`, the command line sent its token to a peer outside that domain. Python and curl refused.

**Cause.** Java reads no name constraints from a trust anchor.

**Fix.** `Trust` gives each host only the anchors whose constraints permit it, by the JDK's `X509CertSelector`. The other choice was a trust manager of our own, which would validate each chain with the certificate below its own key. That would have replaced more of the JDK's checks. A host name with an underscore is refused under a limited certificate, as the JDK cannot compare it.

**Test.** `LimitedCertificateTest`, which failed before.
