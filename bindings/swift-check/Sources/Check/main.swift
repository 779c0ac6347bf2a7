// Passes each kind of value to and from the library, in the folder of a running network.

import Foundation
import Lanternway

func check(_ holds: Bool, line: UInt = #line) { precondition(holds, line: line) }

let network = try String(contentsOfFile: "network.toml", encoding: .utf8)
let folder = try stateFolder(in: URL(fileURLWithPath: "group"))
let client = try Client(options: Options(network: network, stateDir: folder, dormant: true))
do {
    _ = try client.path(route: Route(port: 443))
    check(false)
} catch Failure.NoList(let message) {
    check(message.contains("no valid document"))
}
// A dormant client gets no list, so only the cancellation ends this.
let waiting = Task { try await client.listAfter(period: 0) }
try await Task.sleep(nanoseconds: 100_000_000)
waiting.cancel()
do {
    _ = try await waiting.value
    check(false)
} catch is CancellationError {}
let refresh = try await client.refresh()
check(refresh.via == "snapshot")
let path = try client.path(route: Route(port: 443))
check(try client.guards()[0].addresses == path.guard.addresses)
check(try client.relays().contains(client.relay(name: path.exit.id)!))
check(try client.choose(choice: Choice(position: .middle, apartFrom: [path.guard.id])).id != path.guard.id)
check(try await !client.importList(text: Data(client.document().utf8)))
check(FileManager.default.fileExists(atPath: folder + "/guards"))
try client.setDormant(dormant: false)
check(try await client.listAfter(period: refresh.period).period! > refresh.period)
check(try await client.refreshWithin(limitMs: 60_000).dormant)
print("Swift has followed the list from period \(refresh.period)")
