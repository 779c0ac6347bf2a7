# The packages on Apple's systems and Android

**Found by** a model that read those systems' rules and other projects' reports.

| The fault | Fix | Checked |
|---|---|---|
| No waiting call could be cancelled in Swift, since UniFFI never passes that on | The build patches the generated code, and fails if that has changed | On Linux, by the Swift check |
| Xcode refuses two static frameworks with a module map at the top | The headers are in a folder of their own | Not run |
| The App Store demands a reason for `stat` | The package has a privacy manifest | It builds on Linux |
| Once a VPN is revoked, `protect` fails, and every socket was refused | The socket is used all the same | Not run |
| The Kotlin used classes that Android 7 lacks | It is generated for Java 8 | On the JVM, and not by Android's lint |
| Where the system doesn't tell of a sleep, an idle client noticed it up to five minutes late | It looks at the clock every 5 s there | Only the rule, by `a_client_that_is_never_told_of_a_sleep_notices_it_within_seconds` |

I first asked `VpnService.prepare` whether the VPN was revoked. By its manual, that call takes the VPN back from another app. If `protect` fails for another reason, the socket enters the app's own tunnel, which shows it to nobody new.

UniFFI's option `android` would have needed a second build of the Kotlin for the JVM.

**Cost.** An idle client wakes 720 times an hour in place of 12, on Windows, on Apple's systems and in JavaScript.
