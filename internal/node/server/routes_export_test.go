package server

// Methods returns the method of each of the API's paths.
func Methods() map[string]string {
	methods := map[string]string{}
	for path, r := range New(nil, Config{}).routes {
		methods[path] = r.method
	}
	return methods
}
