// swift-tools-version:6.0
// An app beside the package. `.ci/systems` adds the manual's example.

import PackageDescription

let package = Package(
    name: "App",
    dependencies: [.package(path: "../Lanternway")],
    targets: ["Check", "Example"].map { .executableTarget(name: $0, dependencies: ["Lanternway"]) }
)
