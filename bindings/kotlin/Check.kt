// Calls every method, in the folder of a running network.

import kotlinx.coroutines.*
import lanternway.*

inline fun <reified T : Failure> fails(words: String, call: () -> Unit) {
    val failure = runCatching(call).exceptionOrNull()
    check(failure is T && words in failure.message!!) { "expected ${T::class}, and got $failure" }
}

suspend fun awaitForEver() =
    Client(Options(java.io.File("network.toml").readText(), stateDir = null, dormant = true)).listAfter(0u)

fun blockedSignals() = java.io.File("/proc/thread-self/status").readLines().single { it.startsWith("SigBlk") }

fun main() = runBlocking {
    fails<Failure.Input>("line 1") { Client(Options("format = ", stateDir = null)) }
    Client(Options(java.io.File("network.toml").readText(), stateDir = null)).let { client ->
        val pending = launch(start = CoroutineStart.UNDISPATCHED) {
            fails<Failure.Library>("closed") { withTimeout(20_000) { client.listAfter(UInt.MAX_VALUE.toULong()) } }
        }
        client.close()
        pending.join()
    }
    val alone = launch(start = CoroutineStart.UNDISPATCHED) { awaitForEver() }
    repeat(5) { System.gc().also { delay(50) } }
    alone.cancelAndJoin()
    val options = Options(java.io.File("network.toml").readText(), stateDir = null, dormant = true, wholeLists = true)
    Client(options.copy(acceptsUndrawnRandom = true)).use { client ->
        fails<Failure.NoList>("no valid document") { client.path(Route(443u)) }
        check(withTimeoutOrNull(10) { client.listAfter(0u) } == null)
        protectSockets(object : SocketProtector { override fun protect(socket: Int) = false })
        check("could not protect" in client.refreshWithin(60_000u).error!!)
        val sockets = java.util.concurrent.ConcurrentLinkedQueue<java.nio.file.Path>()
        protectSockets(object : SocketProtector {
            override fun protect(socket: Int) = sockets.add(java.nio.file.Files.readSymbolicLink(kotlin.io.path.Path("/proc/self/fd/$socket")))
        })
        check(client.refresh().via == "snapshot")
        protectSockets(null)
        check(sockets.isNotEmpty() && sockets.all { "$it".startsWith("socket:") })
        val period = client.listAfter(0u).period!!
        val path = client.path(Route(443u))
        check(client.guards().first().addresses == path.guard.addresses)
        check(client.relay(path.exit.addresses[0])!! in client.relays())
        check(path.exit.addresses[0] in client.document() && client.splitDocument(period) == null)
        check(client.choose(Choice(Position.MIDDLE, apartFrom = listOf(path.guard.id))).id != path.guard.id)
        fails<Failure.NoGuard>("guards") { client.path(Route(443u, fromGuard = "127.0.0.1:1")) }
        val capable = client.path(Route(443u, exitRequiring = listOf("udp"))).exit
        val proof = java.io.File("relay/proofs/${capable.period}")
        while (!proof.exists()) delay(10)
        val keys = client.keys(capable, proof.readBytes())
        check(java.io.File("second.pub").readText().startsWith(keys.secondKey!!))
        fails<Failure.Proof>("no key proof") { client.keys(path.exit, byteArrayOf()) }
        check(client.params()["key-proofs"] == 1u && client.intParams().isEmpty())
        check(client.details().size >= client.relays().size)
        ProcessBuilder("python3", "tests/mmdb.py").start().inputStream.readBytes().let { client.setGeography(it, it) }
        val wishes = Wishes(excluding = listOf("AS2"), exitCountry = "de", distinctAs = true)
        repeat(1_000) {
            val (guard, middle, exit) = client.path(Route(443u, wishes = wishes))
            val systems = listOf(guard, middle, exit).map { 1 + it.addresses[0].split(".")[2].toInt() % 8 }
            check((systems + 2).toSet().size == 4 && systems[2] % 2 == 1)
        }
        fails<Failure.Input>("isn't opening") { client.errandGuards("127.0.0.1:1") }
        fails<Failure.Input>("isn't opening") { client.acceptErrandGuard("127.0.0.1:1", "127.0.0.1:2", "A".repeat(43)) }
        client.setReach(Reach(ports = listOf(1u)))
        fails<Failure.NoGuard>("reach") { client.path(Route(443u)) }
        fails<Failure.Input>("century") { client.setClockOffset(Long.MIN_VALUE) }
        check(!client.importList(client.document().toByteArray()))
        fails<Failure.Input>("ftp") { client.setMirrors(listOf("ftp://127.0.0.1/")) }
        check(client.random().value.length == 43 && client.responsibleFor(byteArrayOf(1), 3u).size == 3)
        client.flush()
        client.setDormant(false)
        // Without a dispatcher this blocks the thread that woke it, and the client must follow all the same.
        withContext(Dispatchers.Unconfined) {
            val blocked = blockedSignals()
            val later = client.listAfter(period).period!!
            check(later > period)
            check(blockedSignals() == blocked) { "it went on with ${blockedSignals()}" }
            while (client.status().period!! == later) Thread.sleep(10)
        }
    }
}
