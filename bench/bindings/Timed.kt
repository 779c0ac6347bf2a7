// Does what each line of its input says, and then echoes it.

import kotlinx.coroutines.runBlocking
import lanternway.*

fun main() = runBlocking {
    val options = Options(java.io.File("network.toml").readText(), stateDir = null, dormant = true)
    var client = Client(options)
    for (line in generateSequence(::readLine)) {
        when (line) {
            "cold" -> {
                client.close()
                client = Client(options)
                client.refresh()
                client.path(Route(443u))
            }
            "refresh" -> check(client.refresh().via == "delta")
            "relays" -> check(client.relays().isNotEmpty())
            "path" -> repeat(1000) { client.path(Route(443u)) }
            else -> repeat(1000) { client.relay(line)!! }
        }
        println(line)
    }
}
