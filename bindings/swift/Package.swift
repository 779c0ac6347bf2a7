// swift-tools-version:5.9
// `bindings/build swift-package` adds the generated source and the library to a copy of this folder.

import PackageDescription

#if os(macOS)
    let library = Target.binaryTarget(name: "LanternwayFFI", path: "LanternwayFFI.xcframework")
    let linked: [LinkerSetting] = [.linkedFramework("Security"), .linkedFramework("CoreFoundation")]
#else
    let library = Target.systemLibrary(name: "LanternwayFFI")
    let linked: [LinkerSetting] = [.unsafeFlags(["-L", Context.packageDirectory]), .linkedLibrary("lanternway_ffi")]
#endif

let package = Package(
    name: "Lanternway",
    platforms: [.iOS(.v13), .macOS(.v11)],
    products: [.library(name: "Lanternway", targets: ["Lanternway"])],
    targets: [
        library,
        .target(
            name: "Lanternway", dependencies: ["LanternwayFFI"], resources: [.copy("PrivacyInfo.xcprivacy")],
            linkerSettings: linked),
    ]
)
