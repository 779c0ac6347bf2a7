// `bindings/build android` adds the generated source and the libraries to a copy of this folder.
// The app's own build names the plugin's version, which must be 9 or later, since those bring Kotlin.

plugins { id("com.android.library") }

android {
    namespace = "lanternway"
    compileSdk = 36
    defaultConfig {
        minSdk = 24
        consumerProguardFiles("consumer-rules.pro")
    }
}

dependencies {
    // Earlier releases don't load where pages have 16 KB.
    implementation("net.java.dev.jna:jna:5.17.0@aar")
    api("org.jetbrains.kotlinx:kotlinx-coroutines-core:1.10.2")
}
